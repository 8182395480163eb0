"""The order of a listing's rows, and verified reads of them."""
