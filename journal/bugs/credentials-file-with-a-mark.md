# A byte order mark hid the keys, and the error did not say so

**Found** by a model that tried files as Windows saves them.

**How it showed.** The node found no keys, and its error spoke only of EC2's metadata service.

**Cause.** AWS's library takes the mark for part of the first line, and passes over that profile.

**Fix.** A failure to find keys names the file and its mark. To read the file all the same would take a copy of the secret on disk, since the library takes only paths. So the test, which demanded that, now demands the message.

**Cost.** None.

**Test.** `TestACredentialsFileWithAUTF8MarkIsNamed`.
