"""Finds expressions such as `self.config["scale"]` in a syntax tree.

Unlike bytecode, the tree gives the same result under each Python version.
"""

import ast
from collections.abc import Collection, Iterator
from typing import NamedTuple

LENGTH_SUFFIX = "len()"  # Ends a chain that is the argument of the built-in `len`.


class AccessChain(NamedTuple):
    """A use of a variable or an attribute. Any part of the value after `suffixes` may be read."""

    name: str  # Empty for another expression, such as a call.
    suffixes: tuple[str, ...]  # As in the path of a constant, such as (".limits", "['cap']").
    node: ast.AST


def get_identifier(node: ast.AST) -> str | None:
    """Return the name of a variable or an attribute, or None for another node."""
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name):
            return name
    return None


def collect_identifiers(tree: ast.AST, context: type[ast.expr_context]) -> set[str]:
    return {
        name
        for node in ast.walk(tree)
        if isinstance(getattr(node, "ctx", None), context) and (name := get_identifier(node))
    }


def iterate_access_chains(tree: ast.AST, bound_names: Collection[str]) -> Iterator[AccessChain]:
    """Yield a chain for each variable and attribute in `tree`. `bound_names` shadow built-ins."""
    pending: list[tuple[ast.AST, tuple[str, ...]]] = [(tree, ())]
    while pending:
        node, suffixes = pending.pop()
        match node:
            case ast.Name(id=name):
                yield AccessChain(name, suffixes, node)
            case ast.Attribute(value, name):
                yield AccessChain(name, suffixes, node)
                pending.append((value, (f".{name}", *suffixes)))
            case ast.Subscript(value, ast.Constant(str(key))):
                pending.append((value, (f"[{key!r}]", *suffixes)))
            case ast.Call(ast.Attribute(value, "get"), [ast.Constant(str(key)), *defaults], []):
                pending.append((value, (f"[{key!r}]", *suffixes)))
                pending += [(default, ()) for default in defaults]
            case ast.Call(ast.Name("len"), [value], []) if "len" not in bound_names:
                pending.append((value, (LENGTH_SUFFIX,)))
            case ast.Call(ast.Name("super")) | ast.arg():  # `arg` has only an annotation.
                pass
            case _:
                if suffixes:
                    yield AccessChain("", suffixes, node)
                annotations = [getattr(node, field, None) for field in ("annotation", "returns")]
                children = ast.iter_child_nodes(node)
                pending += [(child, ()) for child in children if child not in annotations]
