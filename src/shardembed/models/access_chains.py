"""Finds expressions such as `self.config["scale"]` in bytecode, without running it."""

import dis
from collections.abc import Iterator
from types import CodeType

# The path suffixes of an expression, such as (".self", ".config", "['scale']").
AccessChain = tuple[str, ...]

LENGTH_SUFFIX = "len()"  # Ends a chain that is the argument of `len`.
ATTRIBUTE_OPERATIONS = ("LOAD_ATTR", "LOAD_METHOD")
SKIPPED_OPERATIONS = ("EXTENDED_ARG", "PRECALL", "NOP")


def read_suffixes(instructions: list[dis.Instruction], index: int) -> tuple[AccessChain, int]:
    """Return the attributes and literal keys from `index` on, and the index after them."""
    suffixes: list[str] = []
    while index + 2 < len(instructions):
        first, second, third = instructions[index : index + 3]
        if first.opname in ATTRIBUTE_OPERATIONS:
            if first.argval == "get" and is_string_literal(second):
                has_default = third.opname in ("LOAD_CONST", "LOAD_SMALL_INT")
                if is_call(instructions[index + 2 + has_default], 1 + has_default):
                    return (*suffixes, f"[{second.argval!r}]"), index
            suffixes.append(f".{first.argval}")
            index += 1
        elif is_string_literal(first) and (
            second.opname == "BINARY_SUBSCR" or second.argrepr == "[]"
        ):
            suffixes.append(f"[{first.argval!r}]")
            index += 2
        else:
            break
    if index + 2 == len(instructions) and instructions[index].opname == "LOAD_ATTR":
        suffixes.append(f".{instructions[index].argval}")
    return tuple(suffixes), index


def is_string_literal(instruction: dis.Instruction) -> bool:
    return instruction.opname == "LOAD_CONST" and type(instruction.argval) is str


def is_call(instruction: dis.Instruction, argument_count: int) -> bool:
    return instruction.opname == "CALL" and instruction.arg == argument_count


def iterate_access_chains(code: CodeType) -> Iterator[AccessChain]:
    """Yield the chain that starts at each load of a variable or an attribute in `code`."""
    instructions = [x for x in dis.get_instructions(code) if x.opname not in SKIPPED_OPERATIONS]
    for index, instruction in enumerate(instructions):
        if "LOAD_" not in instruction.opname or instruction.opname == "LOAD_CONST":
            continue
        # Since Python 3.13, one instruction can load two local variables.
        names = instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
        yield from ((f".{name}",) for name in names[:-1])
        suffixes, stop = read_suffixes(instructions, index + 1)
        start = index
        while instructions[start].opname in ATTRIBUTE_OPERATIONS:
            start -= 1
        function = instructions[start - 1]
        is_length = (function.opname, function.argval) == ("LOAD_GLOBAL", "len")
        if is_length and is_call(instructions[stop], 1):
            suffixes += (LENGTH_SUFFIX,)
        if instruction.opname != "LOAD_CLOSURE":  # The nested code has its own chains.
            yield (f".{names[-1]}", *suffixes)
