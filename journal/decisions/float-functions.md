# Float functions that give one result on every machine

`exp`, `ln`, `sin` and the others called the methods of `f64`, which call the machine's C library. Two replicas of a view on
different versions of glibc could differ in the last digit. A retraction from one replica would then not cancel a row from the other.

Two pure Rust libraries were compared with glibc on a million random arguments for each function. The table counts results that differ.

| Function | `pxfm` | `libm` | Function | `pxfm` | `libm` |
|---|---|---|---|---|---|
| `exp` | 705 | 97,879 | `asin` | 1,556 | 59,601 |
| `ln` | 280 | 49,725 | `acos` | 1,066 | 55,131 |
| `log10` | 38,271 | 38,066 | `atan` | 855 | 70,855 |
| `pow` | 793 | 92,852 | `atan2` | 1,007 | 148,292 |
| `sin` | 1,458 | 30,215 | `sinh` | 261,837 | 976 |
| `cos` | 1,325 | 30,806 | `cosh` | 226,954 | 91,246 |
| `tan` | 2,550 | 36,924 | `tanh` | 78,243 | 55,279 |

`libm` was the first guess, but it would have changed up to 15% of the results against PostgreSQL on Linux. `pxfm` rounds correctly,
and so does glibc nearly always. It is used for all but the hyperbolic functions. Its cost is close to glibc's: 3 against 3 ns for `exp`,
15 against 10 ns for `pow`, and 6 against 18 ns for `sin`.

`pxfm` selects fused multiply-add at run time. Equal results on every processor therefore rest on its correct rounding, not on equal instructions.
