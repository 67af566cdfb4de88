# The chart's new defaults broke `helm upgrade`

**Symptom.** With the values of 0.4.0, the chart added two `history` pods that mount two new secrets, so they could not start. With `--reuse-values`, which omits a chart's new
keys, the template read a field of the missing key `history`.

**Cause.** The chart's test created every secret, and rendered only the current defaults.

**Fix.** `history.replicas` is 0 by default, the manual's install command sets it, and the template accepts a missing key. Secrets that the chart generates were the
alternative, but the certificate must come from the user's own CA.

**Test.** `test_values_of_release_0_4_0_need_no_further_secret`.
