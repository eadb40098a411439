kestrel_part(cipher LINKS kestrel_wire PACKAGES libsodium libcrypto)
