# A program whose locale has a decimal comma could value nothing

**Found by** a model tester, on real processes.

**How it showed.** A feed's rules had `"default_multiplier": 0.01`. Under `LC_ALL=de_DE.UTF-8`, a Java program's
valuation was refused, since "0.01 may have been rounded". Under `LC_ALL=C` it had the right total.

**Cause.** `may_be_rounded` in `pricing_rules.cpp` spells the number with a point, and reads it back with `std::stod`,
which follows the process's locale. Java sets that from the environment by itself.

**Fix.** It reads the number with `std::from_chars`, which has no locale. No other code of the libraries uses `std::stod` or `strtod`. It costs nothing.

**Test.** `test_a_program_whose_locale_has_a_decimal_comma_values_a_portfolio`.
