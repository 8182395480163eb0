"""The strings that pandas, R, Excel, Hive and SQL databases write for a missing value."""

NULL_TEXTS = (
    "NA",
    "N/A",
    "n/a",
    "#N/A",
    "<NA>",
    "NaN",
    "nan",
    "NaT",
    "NULL",
    "null",
    "None",
    "\\N",
)
