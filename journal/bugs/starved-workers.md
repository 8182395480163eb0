# Workers on busy cores: not reproduced

**Found by** the project's fault campaign, where one job met two progress timeouts while other jobs started on its cores. Workers run at niceness 10.

**Attempt.** A job of 2 hosts ran on one core beside 5 busy loops at niceness 0, with default timeouts, and a worker was killed. In one run, training resumed at the
finished step after 6 s, and made 4 steps a second for 170 s without a timeout. Niceness alone so does not explain a stall of 120 s. Nothing was changed.
