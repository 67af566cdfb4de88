# Two tests reserved one port

`UpgradeIT` failed once, because a restarted coordinator found its port in use. Reservations were files below `java.io.tmpdir`, and the
test queue gives some modules another such directory. That one held a reservation of the same port, written while the coordinator was down.

All JVMs now keep their reservations in `/tmp`. No test covers this, because the collision depends on a random port and a gap of seconds.
