# Suspicions that nobody has traced

Testers (models) saw each of these once, or read it in the code. None has a test. Those that are shown are in [the known issues](../README.md#known-issues).

| Part | What was seen or read |
|---|---|
