# Encryption began, or never began, on a carrier whose keys nobody heard

**Found by** a model tester, on real processes, with the keys' shared group blocked.

**How it showed.** With no other carrier, the feed stayed clear and healthy, and a terminal with no seat read a write from 100 s after `seats encrypt`.
With a capped channel beside it, the first key came into use, and 8 to 11 writes were acknowledged that paying terminals could not read.

**Cause.** A monitor counted the time without seals only once the air was enciphered, and gave a carrier that it had never heard the same 15 s as any.

**Fix.** It counts from when the first key is announced, so such channels are refused before that key is due. After a start with new secrets, a channel is unheard until its first seal.

**What is left.** The key still comes into use if another carrier has brought it. The blocked channels then stay refused until the network passes their keys.

**Tests.** `EncryptedAir.NorDoesClearAirWhoseFirstKeyIsComingWithoutThem` and `test_so_does_a_start_with_new_secrets_until_any_keys_are_heard`.
