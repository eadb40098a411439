# Every program of unit tests sees this folder's headers.
kestrel_part(test_support)
