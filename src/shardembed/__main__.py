"""`python -m shardembed`."""

from shardembed.cli.main import main

main()
