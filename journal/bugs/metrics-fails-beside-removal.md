# metrics-fails-beside-removal

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** While a program made and removed datasets, `metrics` and `ls --long` sometimes printed nothing and exited with 66.

**Cause.** Every error of one dataset but `corrupt` ended the whole command. By reading, a plain column that was removed in that moment could also get the bounds of the next domain with its index.

**Fix.** A domain that has gone since the listing is left out. The catalogue is listed again after the contents have been read, which covers columns too.

**Test.** `test_metrics_fails_beside_removal`.

**Cost.** A second listing of the catalogue, which takes a few round trips.
