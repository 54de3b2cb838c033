# An option with choices could not be unset

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** `sasl_mechanism = ''` got `22023`, so a source could not move to certificates.

**Cause.** The empty value was checked against the choices.

**Fix.** It passes, except for orders such as `accept_gap`. For `partial` it means `reject`, since a source with no value has the default of format 5.

**Test.** `OptionTest`.

**Cost.** None.
