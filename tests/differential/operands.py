"""The values that generated expressions work on, as their text: the awkward ones of each type."""

ZONES = ["UTC", "Europe/Berlin", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"]
ZONES += ["America/Sao_Paulo", "Pacific/Apia"]

#: Around changes of the clocks in those zones, and at the ends of months, ISO years and eras.
CLOCKS = """2027-01-04 10:20:30.123456 | 2024-03-31 02:30 | 2024-03-31 00:59:59.5 | 2024-03-30 02:30
    | 2024-10-27 02:30 | 2024-10-27 00:30 | 2024-10-27 01:30 | 2024-11-03 01:30 | 2024-11-03 06:15
    | 2024-03-10 02:30 | 2024-04-07 01:45 | 2024-10-06 02:15 | 2018-11-04 00:30 | 2018-11-04 12:00
    | 2011-12-30 12:00 | 2024-01-31 23:59:59.999999 | 2024-02-29 12:00 | 2020-12-31 13:00 | 2021-01-03
    | 1969-12-31 23:59:59.25 | 2000-01-01 | 1999-12-31 23:59:59.5 | 2150-07-01 08:00"""


def _items(text):
    return [item.strip() for item in text.split("|")]


_ENDLESS = ["infinity", "-infinity", "0044-03-15 12:00 BC", "0001-01-01"]

VALUES = {
    "bool": ["t", "f"],
    "int2": "0 1 -1 2 3 7 -12 100 32767 -32768".split(),
    "int4": "0 1 -1 2 3 5 -7 12 31 100 1234 2147483647 -2147483648".split(),
    "int8": "0 1 -1 2 3 -9 20 4294967296 9007199254740993 9223372036854775807 -9223372036854775808".split(),
    "oid": "0 1 1259 4294967295".split(),
    "decimal": "0.0 0.5 1.5 2.5 -0.5 -2.5 0.25 1.0 2.0 -3.75 100.0 1024.125 1e3 0.1 0.30 -2.675 1e-7".split(),
    "numeric": """0 0.00 1 -1 1.0 2 2.5 -2.5 0.1 1.10 0.045 99.995 -12345.678 0.000001234 1e20 10 3
        123456789012345678901234567890.123456789 NaN Infinity -Infinity""".split(),
    "float4": "0 -0 1 -1 0.1 2.5 3.5 -7.25 161.2 1e6 16777216 3e38 1e-40 NaN Infinity -Infinity".split(),
    "float8": """0 -0 1 -1 0.1 0.5 -0.5 2.5 3.5 2 30 45 90 -135 99.9 12345.678 1799056801.123456 1e15 1.5e-7
        1e308 5e-324 NaN Infinity -Infinity""".split(),
    "text": ["", "a", "abc", "ABC def", "power", "T00012", "  pad  ", "a,b,,c", "Größe 12.5°", "a%b_c\\d"]
    + ["it's", "x\ny", "12", "-1.5", "true", "2027-01-04", "abcabc", "select"],
    "bytea": ["\\x", "\\x00ff", "abc", "\\001\\\\"],
    "date": sorted({clock[:10] for clock in _items(CLOCKS)}) + ["04.03.06"] + _ENDLESS,
    "time": "00:00 00:00:00.5 04:05:06.789 12:00 13:30:59.999999 23:59:59 24:00".split(),
    "timestamp": _items(CLOCKS) + ["04/03/06 10:00"] + _ENDLESS,
    "timestamptz": _items(CLOCKS) + [f"{clock}+00" for clock in _items(CLOCKS) if ":" in clock] + _ENDLESS,
    "interval": _items(
        """0 | 1 day | 24 hours | 1 mon | 30 days | -1 day | 90 minutes | 1.5 s | 9 days 2 hours | 36:00:00
        | 1 year 2 mons 3 days 04:05:06.789 | -1 mon 1 day -00:00:01 | 1 week | 1 day -1 hour | -14 mons
        | 00:00:00.000001 | 100 years | P1Y2M3DT4H | 2.5 months ago"""
    ),
}
VALUES["varchar"] = VALUES["text"]

UNITS = """microseconds milliseconds second minute hour day week month quarter year decade century
    millennium""".split()
FIELDS = UNITS + "epoch dow isodow doy isoyear timezone timezone_hour timezone_minute".split()
ZONE_NAMES = ZONES + ["CET", "est", "PDT", "UTC+2", "-03:30", "europe/london", "Mars/Olympus"]
TIME_PICTURES = _items(
    """YYYY-MM | YYYY-MM-DD HH24:MI:SS.US | Dy, DD Mon YYYY | FMDay FMMonth FMDDth | DAY MONTH day month
    | HH12:MI AM p.m. | IYYY-"W"IW-ID IDDD | Q W WW DDD D CC J | TZ tz OF TZH:TZM | MS FF2 SSSS | Y,YYY YY BC
    | RM rm | HH24"h"MI | DD HH24:MI:SS | YYYYMMDD"""
)
NUMBER_PICTURES = _items(
    """999 | 9999.99 | FM9999.99 | FM990.00 | 0000 | 9,999,999.0 | FM9G999D999 | S999.9 | 999S | 999MI
    | MI999 | 999PR | SG9999 | FM00 | 99.9EEEE | 999th | RN | FMrn | 99V99 | .999 | 990.9"%" | FM999.999"""
)
#: Texts, and the pictures to read them by.
WRITTEN_TIMES = [
    ("2027-01-04", "YYYY-MM-DD"),
    ("20240331023000", "YYYYMMDDHH24MISS"),
    ("4 Jan 27, 1:05 PM", "DD Mon YY, HH12:MI AM"),
    ("27.10.2024 02:30:15.25", "DD.MM.YYYY HH24:MI:SS.MS"),
    ("2024/060", "YYYY/DDD"),
    ("2020-53-7", "IYYY-IW-ID"),
    ("2027-01-04T10:00:00-05:30", 'YYYY-MM-DD"T"HH24:MI:SSTZH:TZM'),
    ("2027-01-04 10:00 EST", "YYYY-MM-DD HH24:MI TZ"),
    ("  2027   JUNE", "YYYY MONTH"),
    ("2027-02-30", "YYYY-MM-DD"),
    ("2027-xx", "YYYY-MM"),
]
WRITTEN_NUMBERS = [("12,454.8-", "99G999D9S"), ("-12.50", "999.99"), ("<5>", "9PR"), ("0042", "9999")]
REGEXES = ["a", "^a", "c$", "b*", "(a)(b)?", "a|ab|abc", "[a-c]+", "\\d+", "[[:alpha:]]+", "(.*?)c", "."]
REGEXES += ["\\s+", ",", "", "\\m\\w", "(?i)abc", "T0{2,}", "[^a]", "x.y", "(", "\\.", "(b|bc)(a?)"]
LIKES = ["%", "a%", "%c", "_b_", "a\\%%", "%\\_%", "p%r", "", "A%", "%\\\\%", "x_y", "\\a%", "grö%"]
SIMILARS = ["p%", "%(b|d)%", "[a-c]+", "T0*1_", "a.c", "_{3}", '%\\"b_\\"%', "%", '%\\"[0-9]+\\"']
SMALL = "0 1 2 3 -1 -2 5 12".split()

_FLAGS = ["", "i", "n"]
_CALENDAR = [["2024", "2027", "-44", "0"], ["1", "2", "3", "10"], ["1", "27", "29", "31"]]
_CLOCK = [["0", "2", "23"], ["0", "30", "59", "60"], ["0", "1.5", "59.9999999"]]

#: For the functions that need more than values of the right types: the values for each position.
ARGUMENTS = {
    "date_trunc": [UNITS, None, ZONE_NAMES],
    "date_part": [FIELDS],
    "extract": [FIELDS],
    "format": [["%s", "%s and %L%%", "%2$s %1$I", "%5s|%-5s|", "plain", "%d"]],
    "encode": [None, ["hex", "base64"]],
    "decode": [["", "00ff", "YWJj", "zz"], ["hex", "base64"]],
    "chr": [["65", "223", "8364", "0"]],
    "factorial": [SMALL],
    "make_date": _CALENDAR,
    "make_time": _CLOCK,
    "make_timestamp": _CALENDAR + _CLOCK,
    "make_timestamptz": _CALENDAR + _CLOCK + [ZONE_NAMES],
    "make_interval": [SMALL] * 6 + [["0", "1.5", "-90"]],
    "like_escape": [LIKES[:4], ["\\", "a", ""]],
    "regexp_count": [None, REGEXES, SMALL, _FLAGS],
    "regexp_substr": [None, REGEXES, SMALL[:4], SMALL[:3], _FLAGS, SMALL[:3]],
    "width_bucket": [None, None, None, SMALL],
}
ARGUMENTS |= dict.fromkeys(["date_add", "date_subtract"], [None, None, ZONE_NAMES])
ARGUMENTS |= dict.fromkeys(["~", "~*", "!~", "!~*"], [None, REGEXES])
ARGUMENTS |= dict.fromkeys(["~~", "~~*", "!~~", "!~~*"], [None, LIKES])
ARGUMENTS |= dict.fromkeys(["regexp_like", "regexp_match", "regexp_split_to_array"], [None, REGEXES, _FLAGS])
ARGUMENTS |= dict.fromkeys(["round", "trunc", "repeat", "lpad", "rpad"], [None, SMALL])
ARGUMENTS |= dict.fromkeys(["array_length", "array_lower", "array_upper"], [None, SMALL[:3]])
