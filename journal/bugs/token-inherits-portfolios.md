# A new token got the saved portfolios of a removed one of its name

**Found by** a model tester, from a lead of `connectors`.

**Cause.** Saved files go by the token's name. Removing and adding it is also the only way to change a secret, so no program can tell which was meant.

**Fix.** `kestrel token remove` notes the name, and `add` gives it again only with `--same-holder`. Naming the folder by the secret's digest was rejected, since a change of secret would then hide what the holder had saved.

**Test.** `test_a_removed_tokens_name_passes_only_to_the_same_holder`.
