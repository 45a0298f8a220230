# The browser tests could fail to start their driver

**Found by** repeated runs of the test suite: one dashboard test waited 120 s for ChromeDriver to listen. Its log was not kept, so the cause below is the likely one.

**Cause.** With `--port=0`, ChromeDriver draws a port that is free for IPv6, and exits if the same port is in use for IPv4, as by a connection of another test.

**Fix.** The test reserves an IPv4 port and passes it. A driver that exits now shows its log at once.

**Test.** In a network namespace with half of its ephemeral ports in use, 12 of 12 drivers exited with port 0, and none with a reserved one.
