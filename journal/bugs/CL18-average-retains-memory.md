# CL18: An endpoint made a Go average retain gigabytes

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestAverageRetainsNoPaddingOfItsPages` (`client`)

**Symptom.** Pages with a pair name of 4 MB took up to 1,899 MiB (`clients/endpoint_exhausts_memory_of_average`).

**Cause.** Each result pointed into its decoded response, and the name was never checked.

**Fix.** The header is copied, and the name must match. The copy is needed as well, because the result of an unlisted pair is ignored. The script now peaks at 32 MiB.
