"""The postscript and footer of an ORC file, whose contents Arrow exposes only in encoded form."""

import io
from typing import Any

import pyarrow as pa
from google.protobuf import descriptor_pb2, message_factory, text_format

from shardembed.data.formats.orc_compression import decode_chunks, encode_chunks

# The used fields of orc_proto.proto. A message retains the others when it is encoded again.
SCHEMA = """
name: "shardembed/orc.proto"
message_type { name: "FileTail"
  field { name: "postscript" number: 1 type_name: "PostScript" }
  field { name: "footer" number: 2 type_name: "Footer" } }
message_type { name: "PostScript"
  field { name: "footer_length" number: 1 type: TYPE_UINT64 }
  field { name: "compression" number: 2 type: TYPE_UINT32 }
  field { name: "block_size" number: 3 type: TYPE_UINT64 default_value: "262144" }
  field { name: "metadata_length" number: 5 type: TYPE_UINT64 } }
message_type { name: "Footer"
  field { name: "stripes" number: 3 label: LABEL_REPEATED type_name: "Stripe" }
  field { name: "types" number: 4 label: LABEL_REPEATED type_name: "Type" }
  field { name: "row_count" number: 6 type: TYPE_UINT64 }
  field { name: "statistics" number: 7 label: LABEL_REPEATED type_name: "Statistics" } }
message_type { name: "Stripe"
  field { name: "offset" number: 1 type: TYPE_UINT64 }
  field { name: "index_length" number: 2 type: TYPE_UINT64 }
  field { name: "data_length" number: 3 type: TYPE_UINT64 }
  field { name: "footer_length" number: 4 type: TYPE_UINT64 }
  field { name: "row_count" number: 5 type: TYPE_UINT64 } }
message_type { name: "StripeFooter"
  field { name: "streams" number: 1 label: LABEL_REPEATED type_name: "Stream" }
  field { name: "encodings" number: 2 label: LABEL_REPEATED type_name: "Encoding" } }
message_type { name: "Stream"
  field { name: "kind" number: 1 type: TYPE_UINT32 }
  field { name: "column" number: 2 type: TYPE_UINT32 }
  field { name: "length" number: 3 type: TYPE_UINT64 } }
message_type { name: "Encoding"
  field { name: "kind" number: 1 type: TYPE_UINT32 } }
message_type { name: "Type"
  field { name: "kind" number: 1 type: TYPE_UINT32 }
  field { name: "subtypes" number: 2 label: LABEL_REPEATED type: TYPE_UINT32 } }
message_type { name: "Statistics"
  field { name: "value_count" number: 1 type: TYPE_UINT64 }
  field { name: "strings" number: 4 type_name: "StringStatistics" }
  field { name: "binaries" number: 8 type_name: "BinaryStatistics" } }
message_type { name: "StringStatistics"
  field { name: "byte_count" number: 3 type: TYPE_SINT64 } }
message_type { name: "BinaryStatistics"
  field { name: "byte_count" number: 1 type: TYPE_SINT64 } }
"""
MESSAGES: Any = message_factory.GetMessages(
    [text_format.Parse(SCHEMA, descriptor_pb2.FileDescriptorProto())]
)
FileTail, StripeFooter = MESSAGES["FileTail"], MESSAGES["StripeFooter"]
LONG_KIND, STRUCT_KIND, TIMESTAMP_KINDS = 4, 12, (9, 18)
LIST_KINDS = (10, 11)  # With maps.
DIRECT_ENCODING = 0


def encode_tail(tail: Any) -> bytes:
    postscript = tail.postscript
    footer = tail.footer.SerializeToString()
    footer = encode_chunks(footer, postscript.compression, postscript.block_size)
    postscript.footer_length, postscript.metadata_length = len(footer), 0
    return bytes(footer + postscript.SerializeToString() + bytes([postscript.ByteSize()]))


def check_streams(stripe: Any, footer: Any) -> None:
    """Raise ValueError unless the streams in `footer` are distinct and fill `stripe` exactly.

    Otherwise Arrow can decode other bytes as list lengths, and crash when it allocates the lists.
    """
    if sum(each.length for each in footer.streams) != stripe.index_length + stripe.data_length:
        raise ValueError("The stream lengths do not add up to the length of the stripe.")
    if len({(each.column, each.kind) for each in footer.streams}) < len(footer.streams):
        raise ValueError("A column has two streams of the same kind.")


class OrcTail:
    def __init__(self, content: bytes) -> None:
        """`content` is the result of Arrow's `serialized_file_tail`."""
        self._content, footer = content, FileTail.FromString(content).footer
        self.stripe_row_counts = [stripe.row_count for stripe in footer.stripes]
        leaf_kinds = (each.kind for each in footer.types if not each.subtypes)
        self.timestamp_leaves = {i for i, kind in enumerate(leaf_kinds) if kind in TIMESTAMP_KINDS}
        byte_counts = [
            8 * each.value_count + each.strings.byte_count + each.binaries.byte_count
            for each in footer.statistics
        ]
        # The types are numbered in preorder, so those of a top-level column are a range.
        starts = list(footer.types[0].subtypes)
        ranges = list(map(slice, starts, [*starts[1:], None]))
        self.column_row_bytes = [  # The mean size of a decoded cell.
            sum(byte_counts[each]) / max(1, footer.row_count) for each in ranges
        ]
        value_counts = [each.value_count for each in footer.statistics]
        self.list_value_bytes = {  # The mean size of a value, by index of a column with lists.
            index: sum(byte_counts[each]) / max(1, sum(value_counts[each]))
            for index, each in enumerate(ranges)
            if any(column.kind in LIST_KINDS for column in footer.types[each])
        }

    def encode_with_integer_leaves(self, leaves: set[int]) -> bytes:
        """Return a tail in which the timestamps of `leaves` are integers with the same nulls.

        The first data stream of a timestamp has its seconds, encoded as that of an integer is.
        """
        tail = FileTail.FromString(self._content)
        leaf_types = [each for each in tail.footer.types if not each.subtypes]
        for leaf in leaves:
            leaf_types[leaf].kind = LONG_KIND
        return encode_tail(tail)

    def encode_without_values(self, file: pa.NativeFile, stripe_index: int) -> bytes:
        """Return a suffix that reduces `file` to one stripe, whose leaves are empty structs.

        Arrow then decodes only nulls and the lengths of lists.
        """
        tail = FileTail.FromString(self._content)
        del tail.footer.stripes[stripe_index + 1 :], tail.footer.stripes[:stripe_index]
        stripe = tail.footer.stripes[0]
        tail.footer.row_count = stripe.row_count
        codec = tail.postscript.compression, tail.postscript.block_size
        data_start = stripe.offset + stripe.index_length
        content = file.read_at(stripe.footer_length, data_start + stripe.data_length)
        footer = StripeFooter.FromString(decode_chunks(content, *codec))
        check_streams(stripe, footer)
        for column, encoding in zip(tail.footer.types, footer.encodings, strict=True):
            if not column.subtypes:
                column.Clear()
                column.kind, encoding.kind = STRUCT_KIND, DIRECT_ENCODING
        content = encode_chunks(footer.SerializeToString(), *codec)
        stripe.data_length, stripe.footer_length = file.size() - data_start, len(content)
        return content + encode_tail(tail)


class ExtendedFile(io.RawIOBase):
    """Reads as `file` followed by `suffix`."""

    def __init__(self, file: pa.NativeFile, suffix: bytes) -> None:
        self._file, self._file_size, self._suffix, self._offset = file, file.size(), suffix, 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._file_size + len(self._suffix))[whence]
        return self._offset

    def read(self, size: int = -1) -> bytes:
        start, stop = self._offset - self._file_size, self._offset - self._file_size + size
        content = self._file.read_at(min(size, -start), self._offset) if start < 0 else b""
        content += self._suffix[max(0, start) : max(0, stop)]
        self._offset += len(content)
        return content
