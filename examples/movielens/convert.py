"""Join the MovieLens-100K ratings, users and films into one Parquet file.

The input is the directory dataset/ml-100k of https://github.com/RUCAIBox/RecBole.
"""

import argparse
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

MIN_LIKED_RATING = 4


def read_table(path: Path) -> pa.Table:
    """Read a TSV file whose column names have a suffix such as `:token`."""
    options = pyarrow.csv.ParseOptions(delimiter="\t", quote_char=False)
    table = pyarrow.csv.read_csv(path, parse_options=options)
    return table.rename_columns([name.partition(":")[0] for name in table.column_names])


def look_up_rows(table: pa.Table, key: str, ratings: pa.Table) -> pa.Table:
    """Return the row of `table` for each rating. Unlike a join, this keeps their order."""
    return table.take(pc.index_in(ratings[key], table[key]))


def standardize_values(values: pa.ChunkedArray) -> pa.ChunkedArray:
    return pc.divide(pc.subtract(values, pc.mean(values)), pc.stddev(values)).cast(pa.float32())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    ratings, users, films = (
        read_table(arguments.input_directory / f"ml-100k.{kind}")
        for kind in ("inter", "user", "item")
    )
    users = look_up_rows(users, "user_id", ratings)
    films = look_up_rows(films, "item_id", ratings)
    years = films["release_year"].cast(pa.string())
    years = pc.if_else(pc.utf8_is_digit(years), years, None).cast(pa.int32())
    columns = {
        "liked": pc.greater_equal(ratings["rating"], MIN_LIKED_RATING),
        "user_id": ratings["user_id"],
        "item_id": ratings["item_id"],
        "age": standardize_values(users["age"]),
        "release_year": standardize_values(years),
        "gender": users["gender"],
        "occupation": users["occupation"],
        "genres": pc.split_pattern(films["class"], " "),
    }
    pq.write_table(pa.table(columns), arguments.output_path)


if __name__ == "__main__":
    main()
