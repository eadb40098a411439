# Where the page keeps portfolios

## The problem

In 0.2.0 all tabs shared one IndexedDB store. Each change added an entry, the newest 20 were kept, and Close deleted every entry with
the file's name. So one tab could delete another's portfolio in two ways, and after Close a new tab took the newest entry that was
left, which was a portfolio that the trader had replaced. Browser tests showed all three.

## Options

| Option | For | Against |
|---|---|---|
| One IndexedDB entry for each tab, with a Web Lock to show that the tab lives | No practical limit on size | A tab that the browser has put to sleep holds no lock, and looks like one that was shut. Any sweep can then delete a live tab's entry, and without one the holdings of shut tabs stay for ever. A duplicated tab shares its parent's key. |
| The portfolio itself in session storage, and one more in local storage for new tabs | The browser gives it exactly the tab's lifetime, and copies it for a duplicated tab. There is nothing to count or sweep. | About five million characters, which is 3.9 MB of gzip in base 64. |

The first was reasoned about and not built. The second was chosen, because it removes the sharing that caused the faults. A file that
does not fit is still valued, the page says that a reload will lose it, and the older copy is removed so that it cannot pass for the new one.

## A wrong file

Saving a file only once it is valued would bring the old portfolio back if the trader reloaded while prices were being collected.
So a new file is saved at once, together with the last portfolio that was valued. That one is dropped when a position gets a value,
and is saved in the new file's place when the file is refused or nothing in it is valued. A wrong file with even one known symbol
replaced it in 0.3.0, which [was fixed later](bugs/021-wrong-file-replaces-portfolio.md).
