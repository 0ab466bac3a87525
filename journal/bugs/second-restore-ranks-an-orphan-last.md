# A second restore let a failed upload beat a correction

**Found** by `TestManyRestores`, at seed 7001633.

**How it showed.** The newest checkpoint was restored, and then a backup that was newer still. Below level 4, a point got back the value that had been corrected.

**Cause.** The first restore ranked last an upload that had been stored and tried again. The second kept that rank, though its source listed the later correction.

**Fix.** Such an object is unsure if the source has a later file in its folder. It then ranks at the checkpoint that the first restore knew, and is named.

**Cost.** Below level 4, a write that was overtaken just at that backup yields to all since the checkpoint.

**Test.** `TestKnownRestores`.
