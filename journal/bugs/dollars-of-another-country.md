# Cash in other dollars was counted as USD

**Found by** a model tester, on real processes.

**How it showed.** A saved `cash USD` passed to `HK$78000`, and to `$500` among Canadian shares, in complete totals.

**Cause.** Any dollar sign was taken to show the chosen dollar.

**Fix.** A sign keeps its prefix, and a bare one shows nothing if the file has securities in another dollar.

**Cost.** Such a portfolio asks about its cash whenever its symbols change.

**Test.** `RowChoices.DollarsPassToNoOtherCountry`.
