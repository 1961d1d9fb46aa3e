# Assessments of a loss held all upload buffers while their uploads failed

A model found it by reading, and a simulation confirmed it. With 40 assessments whose keys the store refused, another stream of that broker never resumed.

**Cause.** Only `Offloader` released its buffers to waiting streams.

**Fix.** Both now follow `UploadBufferPolicy`. An assessment that releases its buffers starts again at its confirmed end, and its listing skips the objects that are stored.

**Test.** `FailingUploadTest.assessesALossWhileOtherAssessmentsOfItsBrokerCannotUpload`.
