# A brief refusal of a login disabled the Kafka admin client

**Found by** a model tester of release 0.5.0. A broker with reauthentication refused the password for 12 s. The job's times then stood still for 289 s.

**Cause.** `AdminMetadataManager` keeps a fatal error until its next successful update. After a refused connection it requests one, but not if the metadata request was itself in flight on the connection
whose reauthentication failed. The next update then follows `metadata.max.age.ms`.

**Fix.** `KafkaAdmin` replaces a client whose request has failed to authenticate, at most every 2 s.

**Test.** `KafkaSecurityTest.adminClientRecoversFromARefusedReauthentication` fails without the fix. It forces the metadata request by asking for an unknown broker. Three earlier forms passed without the fix,
because they refused a new connection or another request. The tester's case depends on the same race, and passed once without the fix.
