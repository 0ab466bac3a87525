# A comment in `revoked` revoked the name in it

**Found** by a tester (a model). In UTF-16, the line `old-gw # 改用new-gw` revoked both names, in silence.

**Cause.** The file was searched byte by byte for a change of encoding. The two bytes of many characters look like ASCII, and those of others like a line's end.

**Fix.** The file is decoded from its start, and UTF-16 is read by whole characters. It can change back to UTF-8 only between lines.

**Limit.** Without a byte order mark, the encoding is still inferred from zero bytes. That needs the text to begin with ASCII, as names and comments do.

**Test.** `TestACommentRevokesNobodyInAnyEncoding`.
