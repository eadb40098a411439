# The air is not encrypted

Anybody with a dish and the public terminal file reads every record. The brief asks for neither secrecy nor entitlements, and
the manual says that there are none. So this is a missing feature, and it has no expected failure. It would need keys for
terminals, and a way to withdraw them over a one-way link.
