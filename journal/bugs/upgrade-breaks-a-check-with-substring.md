# After the upgrade to format 7, a CHECK with ~ or substring refuses every write

**How it showed.** The first whole run of `./dunlin known-issues` under format 7 got `XX000: no function ~_in_c takes INTEGER` from a table of an earlier release. No release had this.

**Cause.** Old checks get the forms of the pattern functions in which only ASCII has letters. Those were chosen by name alone. The bitwise `~` and the `substring` by position share their names with pattern functions, and have no such form.

**Fix.** `FunctionTable.inC` looks at the arguments too.

**Test.** `OldChecksTest`.
